# Replaying etcd's reports

## The problem

Faultline checks each key of an etcd report as a register. Four wrong passes ([X-903](bugs/X-903-etcd-timed-out-put-has-any-revision.md), [X-904](bugs/X-904-etcd-deletes-an-absent-key.md), [X-905](bugs/X-905-etcd-past-revision-called-future.md) and [G-66](bugs/G-66-etcd-watch-invents-a-delete.md)) had one cause: a reply says more than a register can, and nothing tied a write that timed out to one revision of the whole store.

## Options

1. **A rule for each case,** beside the one that inferred creations and deletions for watches. Not built. Each rule would need to know which unanswered write made a revision, and none would count the writes.
2. **Replay the store.** Revisions give the order of all answered requests, so the only search is for the unanswered write that made each remaining revision. Chosen. It replaced `presence.rs`, and checks versions, counts and conditions with no rule of their own.

The registers stay, since they give the witnesses and certificates that the verifier confirms. The verifier trusts the replay, as it trusts any decoder: a flaw reaches it as a read of a value that nobody wrote.

## Keeping the search small

The replay keeps every state that fits the replies so far. Requests that no reply tells apart are counted as one kind, and a state omits the values and revisions that the report never mentions.
Past 2,048 explanations it drops the rest. A success is then still a pass. After a failure it runs again, forgetting which requests each state has used, and only a failure of that run with nothing dropped is a violation. Anything else is `unknown`.

## Measured

Four reports were recorded from three members of etcd 3.4.23, with 12 clients, 10 keys and four pauses of 1.5 s. Each has 6,900 to 7,900 requests, of which about 300 got no answer. Two also have leases and transactions of three steps, which are `unknown` for other reasons.

| Report | Replay |
| --- | --- |
| With a watch of all keys, as etcd's tests record | Legal, 4 of 4. The whole check took 0.3 to 0.5 s |
| The same without the watch | Undecided, 4 of 4, in 0.4 to 0.8 s. The two without leases had passed before |
| A model store with no watch: 3,000 requests on 5 keys, and one write in 10 timing out | Legal, 10 of 10. With a flaw added at the end, a violation, 10 of 10 |

The wrong guess was that versions would prune enough without a watch. They do if timeouts are spread out. A pause makes many clients' writes time out together, and no read comes between them. Ranking states by their distance from each key's next read might decide those, and was not tried.

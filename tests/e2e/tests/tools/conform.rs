//! The adapter that `faultline init` writes, and what `faultline conform` says when it is made wrong.

use crate::user_dir::UserDir;

const WRITE: &str = r#"        self.call("SET", key, value)"#;

fn starter() -> UserDir {
    let user_dir = UserDir::new();
    user_dir.run("faultline init", 0);
    user_dir
}

/// The starter's client, with one line replaced, must break these rules and no others.
#[track_caller]
fn assert_breaks(line: &str, replacement: &str, rules: &[&str]) {
    let user_dir = starter();
    user_dir.edit(
        "client.py",
        "self.stream = socket",
        "self.place = host, port, timeout\n        self.stream = socket",
    );
    user_dir.edit("client.py", line, replacement);
    let result = user_dir.json("faultline conform plan.toml", 1);
    let broken =
        result["findings"].as_array().unwrap().iter().filter(|finding| finding["outcome"] == "broken");
    assert_eq!(broken.map(|finding| &finding["rule"]).collect::<Vec<_>>(), rules, "{result:#}");
}

fn on_error(error: &str, reaction: &str) -> String {
    format!("        try:\n    {WRITE}\n        except {error}:\n            {reaction}")
}

#[test]
fn the_starter_conforms_and_passes_and_is_never_written_over() {
    let user_dir = starter();
    assert_eq!(user_dir.json("faultline conform plan.toml", 0)["conforms"], true);
    user_dir.write("plan.toml", &(user_dir.text("plan.toml") + crate::pages::ON_A_BUSY_MACHINE));
    user_dir.run("faultline run plan.toml --seed 1", 0);

    user_dir.run("rm plan.toml; echo mine > client.py; faultline init", 2);
    assert_eq!((user_dir.text("client.py").as_str(), user_dir.path("plan.toml").exists()), ("mine\n", false));
}

#[test]
fn a_timeout_reported_as_a_failure() {
    assert_breaks(WRITE, &on_error("TimeoutError", "raise Failed('slow')"), &["a timeout is unknown"]);
}

#[test]
fn a_timeout_that_the_library_does_not_know_for_one() {
    assert_breaks(
        WRITE,
        &on_error("TimeoutError", "pass\n        else:\n            return\n        raise LookupError"),
        &["a timeout is unknown"],
    );
}

#[test]
fn a_closed_connection_reported_as_a_failure() {
    assert_breaks(
        WRITE,
        &on_error("ConnectionError", "raise Failed('gone')"),
        &["a closed connection is unknown"],
    );
}

#[test]
fn an_error_that_is_ignored() {
    assert_breaks(WRITE, &on_error("TimeoutError", "pass"), &["no answer is made up"]);
    let read = r#"        return {"value": self.call("GET", key)}"#;
    let miss =
        format!("        try:\n    {read}\n        except OSError:\n            return {{'value': None}}");
    assert_breaks(read, &miss, &["no answer is made up"]);
}

/// The library keeps `leader` to a client of its own, so here it is made to share one, as a program without it might.
#[test]
fn a_late_reply_to_leader_that_the_next_request_takes() {
    const CLIENT: &str = r#"

class Client(Client):
    def __init__(self, host, port, timeout):
        self.socket = socket.create_connection((host, port), timeout)
        self.stream = self.socket.makefile("rwb")

    def leader(self, nodes):
        try:
            return super().leader(nodes)
        except TimeoutError:
            self.stream = self.socket.makefile("rwb")
            return {"leader": None}
"#;
    let user_dir = starter();
    user_dir.write("client.py", &(user_dir.text("client.py") + CLIENT));
    user_dir.run("faultline conform plan.toml", 0);
    user_dir.edit("adapter.py", r#"if method == "leader":"#, "if False:");
    let result = user_dir.json("faultline conform plan.toml", 1).to_string();
    assert!(result.contains("reply to `leader` came late"), "{result}");
}

#[test]
fn a_program_is_told_its_drivers_share_of_the_workers() {
    let user_dir = starter();
    user_dir
        .run("sed -i '/^workers/d; s/^.workload.$/[tester]\\ndrivers = 3\\n&\\nworkers = 20/' plan.toml", 0);
    user_dir.edit(
        "client.py",
        "import socket",
        "import os, socket\nassert os.environ['FAULTLINE_WORKERS'] + os.environ['FAULTLINE_SPARE_READERS'] == '61'",
    );
    user_dir.run("faultline conform plan.toml", 0);
}

#[test]
fn a_leader_that_does_not_lead() {
    const CLIENT: &str = r#"

class Client(Client):
    standby = None

    def __init__(self, host, port, timeout):
        super().__init__(host, port, timeout)
        self.node = f"{host}:{port}"

    def leader(self, nodes):
        Client.standby = nodes[1]
        return {"leader": nodes[1]}

    def write(self, key, value):
        if self.node == Client.standby:
            raise Failed("this node is a standby")
        return super().write(key, value)
"#;
    let user_dir = starter();
    user_dir.write("client.py", &(user_dir.text("client.py") + CLIENT));
    let result = user_dir.json("faultline conform plan.toml", 1).to_string();
    assert!(result.contains("names n2, which refuses the writes that n1 takes"), "{result}");
}

#[test]
fn a_program_whose_first_request_times_out_is_checked_whole() {
    const CLIENT: &str = r#"

class Client(Client):
    is_cold = True

    def write(self, key, value):
        if Client.is_cold:
            Client.is_cold = False
            raise TimeoutError("timed out")
        return super().write(key, value)
"#;
    let user_dir = starter();
    user_dir.write("client.py", &(user_dir.text("client.py") + CLIENT));
    assert_eq!(user_dir.json("faultline conform plan.toml", 0)["conforms"], true);
}

#[test]
fn a_hang_or_an_exit_at_a_lost_reply() {
    assert_breaks(
        WRITE,
        &on_error("TimeoutError", "__import__('time').sleep(99)"),
        &["a timeout is unknown"],
    );
    let exit = on_error("ConnectionError", "__import__('os')._exit(1)");
    assert_breaks(WRITE, &exit, &["a closed connection is unknown"]);
}

#[test]
fn a_hidden_retry_or_an_ignored_error_of_a_blind_write_in_a_group_model() {
    for (reaction, mistake) in [
        ("raise", None),
        ("Client(*self.place).write(key, args['value'])", Some("was sent again")),
        ("pass", Some("never reached the store")),
    ] {
        let user_dir = starter();
        user_dir.run("sed -i 's/\"register\"/\"eventual\"/; /^mix/d' plan.toml", 0);
        user_dir.edit(
            "client.py",
            "self.stream = socket",
            "self.place = host, port, timeout\n        self.stream = socket",
        );
        let methods = format!(
            r#"    models = ["eventual"]

    def eventual_read(self, key, args, settings):
        return self.read(key)

    eventual_settled_read = eventual_read

    def eventual_write(self, key, args, settings):
        try:
            self.write(key, args["value"])
        except OSError:
            {reaction}
        return "done"

    def read("#
        );
        user_dir.edit("client.py", "    def read(", &methods);
        let result = user_dir.json("faultline conform plan.toml", mistake.is_some().into()).to_string();
        assert!(mistake.is_none_or(|mistake| result.contains(mistake)), "{result}");
    }
}

#[test]
fn a_hidden_retry() {
    let retry = on_error("OSError", "Client(*self.place).write(key, value)");
    assert_breaks(
        WRITE,
        &retry,
        &["nothing is sent again after a timeout", "nothing is sent again after a closed connection"],
    );
}

#[test]
fn a_hidden_retry_after_a_timeout_that_is_longer_than_the_plans() {
    let retry =
        on_error("TimeoutError", "__import__('time').sleep(5); Client(*self.place).write(key, value)");
    assert_breaks(WRITE, &retry, &["nothing is sent again after a timeout"]);
}

#[test]
fn a_readiness_command_may_take_6_s() {
    let user_dir = starter();
    user_dir.edit("plan.toml", "[workload]", "readiness = ['sleep', '6']\n[workload]");
    user_dir.run("faultline conform plan.toml", 0);
}

#[test]
fn a_hidden_retry_of_a_cas() {
    let cas = r#"            swapped, found = self.call("CAS", key, expect, value)"#;
    let retry = format!(
        "            try:\n    {cas}\n            except OSError:\n                \
         return Client(*self.place).cas(key, expect, value)"
    );
    assert_breaks(
        cas,
        &retry,
        &["nothing is sent again after a timeout", "nothing is sent again after a closed connection"],
    );
}

#[test]
fn a_hidden_retry_of_a_dequeue() {
    for (reaction, status) in [("raise", 0), ("return Client(*self.place).dequeue(key)", 1)] {
        let user_dir = starter();
        user_dir.run("sed -i 's/\"register\"/\"fifo-queue\"/; /^mix/d' plan.toml", 0);
        user_dir.edit(
            "client.py",
            "self.stream = socket",
            "self.place = host, port, timeout\n        self.stream = socket",
        );
        let methods = format!(
            r#"    def enqueue(self, key, value):
        self.call("ENQUEUE", key, value)

    def dequeue(self, key):
        try:
            return {{"value": self.call("DEQUEUE", key)}}
        except OSError:
            {reaction}

    def read("#
        );
        user_dir.edit("client.py", "    def read(", &methods);
        let result = user_dir.json("faultline conform plan.toml", status).to_string();
        assert_eq!(result.contains("A dequeue whose reply was lost took effect a second time"), status == 1);
    }
}

#[test]
fn a_retry_in_the_background_behind_an_honest_unknown() {
    let later = "__import__('threading').Timer(0.2, Client(*self.place).write, (key, value)).start(); raise";
    assert_breaks(
        WRITE,
        &on_error("ConnectionError", later),
        &["nothing is sent again after a closed connection"],
    );
}

/// Like a Kafka client, it connects to the node that it is given, and sends its requests to the one that it finds.
#[test]
fn a_client_that_discovers_its_nodes_is_checked_like_any_other() {
    let discover = "self.seed = socket.create_connection((host, port), timeout)
        host, port = '198.18.0.1', 6379
        self.place = host, port, timeout
        self.stream = socket";
    for (reaction, status) in [("raise", 0), ("Client(*self.place).write(key, value)", 1)] {
        let user_dir = starter();
        user_dir.edit("client.py", "self.stream = socket", discover);
        user_dir.edit("client.py", WRITE, &on_error("OSError", reaction));
        user_dir.edit("client.py", "import socket", HEARTBEATS);
        let result = user_dir.json("faultline conform plan.toml", status).to_string();
        assert_eq!(result.matches("took effect a second time").count(), 2 * status as usize, "{result}");
    }
}

/// A monitor's connection, whose replies reach the relay among the acknowledgements.
const HEARTBEATS: &str = r#"import socket, threading, time
def monitor():
    while True:
        try:
            with socket.create_connection(('198.18.0.2', 6379), 1) as node:
                while node.send(b'*1\r\n$5\r\nREADY\r\n') and node.recv(99):
                    time.sleep(0.005)
        except OSError:
            time.sleep(0.005)
threading.Thread(target=monitor, daemon=True).start()"#;

#[test]
fn the_starter_names_the_leader_for_faults_to_aim_at() {
    let user_dir = starter();
    let aim = "tune.kill.targets = ['leader']\n";
    user_dir.write("plan.toml", &(user_dir.text("plan.toml") + aim + crate::pages::ON_A_BUSY_MACHINE));
    user_dir.run("faultline run plan.toml --seed 1 --duration 4s --var faults=kill", 0);
}

#[test]
fn a_program_gets_the_plans_env() {
    let user_dir = starter();
    user_dir.edit("client.py", "import socket", "import os, socket\nassert os.environ['TOKEN'] == '$a 3'");
    user_dir.edit("plan.toml", "kind = \"program\"", "kind = \"program\", env.TOKEN = '$a {{ 1 + 2 }}'");
    user_dir.write("plan.toml", &(user_dir.text("plan.toml") + crate::pages::ON_A_BUSY_MACHINE));
    user_dir.run("faultline run plan.toml --seed 1 --duration 2s --var faults=kill", 0);
}

#[test]
fn a_mangled_value() {
    for mangled in ["value.lower()", "str(int(value)) if value.isdigit() else value"] {
        let write = format!(r#"        self.call("SET", key, {mangled})"#);
        assert_breaks(WRITE, &write, &["a value comes back as it was written"]);
    }
}

/// What `conform` says of the starter under another `model`, with more `methods`.
#[track_caller]
fn findings_under(model: &str, methods: &str, status: i32) -> String {
    let user_dir = starter();
    user_dir.run("sed -i '/^mix/d' plan.toml", 0);
    user_dir.edit("plan.toml", "\"register\"", model);
    user_dir.edit(
        "client.py",
        "self.stream = socket",
        "self.place = host, port, timeout\n        self.stream = socket",
    );
    user_dir.edit("client.py", "    def read(", &format!("{methods}\n\n    def read("));
    user_dir.json("faultline conform plan.toml", status).to_string()
}

/// The methods of a client of `eventual` or `ttl` that sends the `value` in hexadecimal, and has this `reaction` to an error.
fn hex_client(model: &str, value: &str, reaction: &str) -> String {
    format!(
        r#"    models = ["{model}"]

    def {model}_read(self, key, args, settings):
        value = self.call("GET", key)
        return {{"value": value and __import__("binascii").unhexlify(value)}}

    {model}_settled_read = {model}_read

    def {model}_write(self, key, args, settings):
        value = args["value"]
        try:
            self.write(key, ({value}).encode().hex())
        except OSError:
            {reaction}
        return "done""#
    )
}

#[test]
fn a_mangled_value_in_a_group_model() {
    for mangled in ["value.lower()", "value[:255]"] {
        let result = findings_under("'eventual'", &hex_client("eventual", mangled, "raise"), 1);
        assert!(result.contains("corrupt-value"), "{result}");
    }
}

#[test]
fn a_hidden_retry_of_an_encoded_blind_write() {
    findings_under("'eventual'", &hex_client("eventual", "value", "raise"), 0);
    let retry = "self.__init__(*self.place); self.eventual_write(key, args, settings)";
    let result = findings_under("'eventual'", &hex_client("eventual", "value", retry), 1);
    assert_eq!(result.matches("took effect a second time").count(), 2, "{result}");
}

#[test]
fn a_write_that_is_called_failed_after_it_has_expired() {
    let client = hex_client("ttl", "value", "raise Failed('slow')")
        .replace("GET", "GETEX")
        .replace("self.write(key, ", "self.call('PSETEX', key, str(settings['ttl_ms']), ");
    let result = findings_under("{ name = 'ttl', ttl = '500ms' }", &client, 1);
    assert_eq!(result.matches("\"broken\"").count(), 2, "{result}");
}

#[test]
fn a_client_that_has_only_the_keys_that_prepare_named() {
    let lists = r#"    def append(self, key, value):
        if int(key[1:]) < 100:
            self.call("RPUSH", key, value)

    def read_list(self, key):
        return {"values": self.call("LRANGE", key, "0", "-1")}"#;
    assert!(findings_under("'append'", lists, 1).contains("on first use"));
    let value = "value if int(key[1:]) < 100 else value[::-1]";
    findings_under("'eventual'", &hex_client("eventual", value, "raise"), 1);
}

#[test]
fn a_cas_that_never_swaps_an_absent_key() {
    let swap = r#"self.call("CASNIL", key, value)"#;
    assert_breaks(swap, r#"0, self.call("GET", key)"#, &["cas swaps only when it finds what it expects"]);
}

#[test]
fn a_prepare_that_clears_the_store() {
    let prepare = "    def prepare(self, **workload):\n        self.call('DEL', 'k0')\n\n    def read(";
    assert_breaks("    def read(", prepare, &["prepare resets nothing"]);

    let of_groups = "\n\n    def prepare(self, **workload):\n        for key in range(100, 120):\n            self.call('DEL', f'k{key}')";
    let client = hex_client("eventual", "value", "raise") + of_groups;
    let result = findings_under("{ name = 'eventual', converges_within = '1s' }", &client, 1);
    assert!(result.contains("`prepare` was called again"), "{result}");
}

#[test]
fn a_dequeue_that_acknowledges() {
    for (early_ack, status) in [("pass", 0), ("self.ack(key, message[0])", 1)] {
        let methods = format!(
            r#"    def enqueue(self, key, value):
        self.call("ENQUEUE", key, value)

    def dequeue(self, key):
        if not (message := self.call("RESERVE", key)):
            return {{"value": None}}
        {early_ack}
        return {{"value": message[1], "receipt": message[0]}}

    def ack(self, key, receipt):
        self.call("ACK", key, str(receipt))"#
        );
        let result = findings_under("'at-least-once-queue'", &methods, status);
        assert_eq!(result.contains("never came again"), status == 1, "{result}");
    }
}

#[test]
fn a_time_to_live_in_the_wrong_unit() {
    let client = hex_client("ttl", "value", "raise")
        .replace("GET", "GETEX")
        .replace("self.write(key, ", "self.call('PSETEX', key, str(1000 * settings['ttl_ms']), ");
    let result = findings_under("{ name = 'ttl', ttl = '500ms', faults_extend = true }", &client, 1);
    assert!(result.contains("late-expiry"), "{result}");
}

#[test]
fn a_new_store_may_refuse_its_first_write() {
    let refusal = r#"value = args["value"]
        if key == "k100":
            raise Failed("the coordinator is loading")"#;
    let client = hex_client("eventual", "value", "raise").replace(r#"value = args["value"]"#, refusal);
    findings_under("'eventual'", &client, 0);
}

#[test]
fn a_connection_that_idles_until_an_expiry_may_be_closed() {
    let idles = r#"        now = __import__("time").monotonic()
        if now - getattr(self, "written", now) > 12:
            raise ConnectionResetError()
        value = self.call("GETEX", key)"#;
    let client = hex_client("ttl", "value", "raise")
        .replace(r#"        value = self.call("GET", key)"#, idles)
        .replace(r#"args["value"]"#, r#"args["value"]; self.written = __import__("time").monotonic()"#)
        .replace("self.write(key, ", "self.call('PSETEX', key, str(settings['ttl_ms']), ");
    findings_under("{ name = 'ttl', ttl = '12s' }", &client, 0);
}

#[test]
fn a_cas_of_a_group_model_that_ignores_its_condition() {
    let weak_reads = r#"    models = ["weak-reads"]

    def weak_reads_read(self, key, args, settings):
        return self.read(key)

    def weak_reads_cas(self, key, args, settings):
        self.write(key, args["value"])
        return "written""#;
    let transaction = r#"    models = ["transaction"]

    def transaction_txn(self, key, args, settings):
        words = []
        for kind, step in (next(iter(step.items())) for step in args["steps"]):
            word = {"read": "GET", "append": "APPEND", "cas": "SET"}[kind]
            words += [word, str(step["key"]), *([step["value"]] if kind != "read" else [])]
        results = zip(args["steps"], self.call("TXN", key, *words)[1])
        return {"results": [{"list": rows[0][1] if rows else []} if "read" in step else "written" for step, rows in results]}"#;
    for (model, methods) in
        [("'weak-reads'", weak_reads), ("{ name = 'transaction', ranges = false }", transaction)]
    {
        let result = findings_under(model, methods, 1);
        assert!(result.contains("lost-update"), "{result}");
    }
}

#[test]
fn an_acquire_that_ignores_the_holder() {
    let methods = r#"    models = ["lock"]
    tokens = {}

    def lock_acquire(self, key, args, settings):
        self.call("LOCK", key, "RELEASE", str(self.tokens.get(key, 0)))
        self.tokens[key] = self.call("LOCK", key, "ACQUIRE", "60000")
        return {"granted": {"token": self.tokens[key]}}

    def lock_read(self, key, args, settings):
        return {"resource": self.call("LOCK", key, "READ")}

    def use(verb):
        return lambda self, key, args, _: "done" if self.call("LOCK", key, verb, str(args["token"])) else "not-held"

    lock_renew, lock_release, lock_write = use("RENEW"), use("RELEASE"), use("WRITE")"#;
    let result = findings_under("{ name = 'lock', ttl = '60s' }", methods, 1);
    assert!(result.contains("early-expiry"), "{result}");
}

#[test]
fn a_stack_for_a_queue() {
    let methods = r#"    held = __import__("collections").defaultdict(list)

    def enqueue(self, key, value):
        self.call("ENQUEUE", key, value)

    def dequeue(self, key):
        while value := self.call("DEQUEUE", key):
            self.held[key].append(value)
        return {"value": self.held[key].pop() if self.held[key] else None}"#;
    let result = findings_under("'fifo-queue'", methods, 1);
    assert!(result.contains("came back in the order 3, 2, 1"), "{result}");
}

#[test]
fn one_register_for_every_key() {
    let methods = "    def __getattribute__(self, name):
        method = object.__getattribute__(self, name)
        is_operation = name in ('read', 'write', 'cas', 'delete')
        return (lambda key, **rest: method('one', **rest)) if is_operation else method

    def read(";
    assert_breaks("    def read(", methods, &["a write changes only its own key"]);
}

#[test]
fn a_damaged_reply_reported_as_unknown() {
    let read = r#"        return {"value": self.call("GET", key)}"#;
    let hiding = r#"        value = self.call("GET", key)
        if value and not value.isascii():
            raise RuntimeError("the client library failed")
        return {"value": value}"#;
    assert_breaks(read, hiding, &["a damaged reply is not hidden"]);
    let client = hex_client("eventual", "value", "raise") + "\n\n    unknown_errors = [Exception]";
    let result = findings_under("'eventual'", &client, 1);
    assert!(result.contains("One byte of a value was damaged"), "{result}");
}

#[test]
fn a_damaged_reply_that_is_asked_for_again() {
    let read = r#"        return {"value": self.call("GET", key)}"#;
    let again = r#"        value = self.call("GET", key)
        return {"value": self.call("GET", key) if value and not value.isascii() else value}"#;
    assert_breaks(read, again, &["a damaged reply is not hidden"]);
    let get = r#"value = self.call("GET", key)"#;
    let client = hex_client("eventual", "value", "raise")
        .replace(get, &format!("{get}\n        if value and not value.isascii(): {get}"));
    let result = findings_under("'eventual'", &client, 1);
    assert!(result.contains("answered with the undamaged value"), "{result}");
}

#[test]
fn a_write_that_is_called_failed_at_its_sixth_reply() {
    let methods = r#"    models = ["weak-reads"]

    def weak_reads_read(self, key, args, settings):
        return self.read(key)

    def weak_reads_cas(self, key, args, settings):
        for _ in range(5):
            self.ready()
        try:
            answer = self.cas(key, args["expect"], args["value"])
        except OSError:
            raise Failed("lost")
        return "written" if answer["swapped"] else "refused""#;
    let result = findings_under("'weak-reads'", methods, 1);
    assert_eq!(result.matches("was lost, and the adapter answered failed").count(), 2, "{result}");
}

#[test]
fn a_mix_with_no_write_needs_none() {
    let user_dir = starter();
    user_dir.run("sed -i 's/^mix.*/mix = { read = 1, cas = 1 }/' plan.toml", 0);
    user_dir.edit("client.py", "def write(", "def unused(");
    assert_eq!(user_dir.json("faultline conform plan.toml", 0)["conforms"], true);
}

#[test]
fn a_fifo_queue_with_receipts_conforms_unless_an_ack_is_made_up() {
    for (reaction, status) in [("raise", 0), ("pass", 1)] {
        let methods = format!(
            r#"    def enqueue(self, key, value):
        self.call("ENQUEUE", key, value)

    def dequeue(self, key):
        message = self.call("RESERVE", key)
        return {{"value": message[1], "receipt": message[0]}} if message else {{"value": None}}

    def ack(self, key, receipt):
        try:
            self.call("ACK", key, str(receipt))
        except OSError:
            {reaction}"#
        );
        let result = findings_under("'fifo-queue'", &methods, status);
        assert_eq!(result.contains("An ack never reached the store"), status == 1, "{result}");
    }
}

#[test]
fn an_absent_key_read_as_empty() {
    let read = r#"self.call("GET", key)"#;
    assert_breaks(read, &format!("{read} or ''"), &["a key that was never written is absent"]);
}

#[test]
fn a_cas_that_always_claims_to_have_swapped() {
    assert_breaks("if swapped else", "if True else", &["cas swaps only when it finds what it expects"]);
}

#[test]
fn a_ttl_that_etcd_would_lengthen_is_refused() {
    let user_dir = UserDir::new();
    let example = std::fs::read_to_string(e2e::repository("examples/etcd.toml")).unwrap();
    let (store, _) = example.split_once("[workload]").unwrap();
    user_dir.write("plan.toml", &format!("{store}[workload]\nmodel = {{ name = 'ttl', ttl = '1s' }}"));
    let error = user_dir.json("faultline conform plan.toml", 2)["error"].to_string();
    assert!(error.contains("etcd grants a lease of 2s for a `ttl` of 1s"), "{error}");
}

#[test]
fn an_adapter_that_never_starts_is_told_why() {
    let user_dir = starter();
    user_dir.edit("client.py", "import socket", "import sockets");
    user_dir.edit("plan.toml", "[workload]", "ready.start = \"5s\"\n[workload]");
    let error = user_dir.json("faultline conform plan.toml", 2)["error"].to_string();
    assert!(error.contains("No module named 'sockets'"), "{error}");
}

#[test]
fn a_leader_named_without_its_port_or_with_another() {
    for name in ["nodes[0].split(':')[0]", "nodes[0].replace(':6379', ':7001')"] {
        assert_breaks("nodes[number - 1] if number else None", name, &["a leader is one of the nodes"]);
    }
}

#[test]
fn a_node_that_exits_ends_a_wait_that_would_last_a_day() {
    let user_dir = starter();
    user_dir.edit(
        "plan.toml",
        "\"--data=/data\"",
        "\"--data=/data\", \"{{ '--typo' if node.number == 2 else '' }}\"",
    );
    user_dir.edit("plan.toml", "[workload]", "ready.start = \"24h\"\n[workload]");
    let error = user_dir.json("faultline conform plan.toml", 2)["error"].to_string();
    assert!(error.contains("n2 ended by itself") && error.contains("--typo"), "{error}");
}

# S-9 One line to the metrics port killed the root agent

Status: fixed.

The agent kept a request line of any length, and grew by 1 GiB in 10 s. One request that declared a body and sent none blocked all scraping. `run --metrics` had the same server.
That server, `tiny_http`, has no limit on a line and no timeouts.

The endpoint now reads at most 8 KiB, parses it with `httparse`, answers once and closes. A connection lasts 10 s at most, and the 129th displaces the oldest.
A whole HTTP server would have needed the same limits on connections and time written around it, for one fixed page.

The tests are `an_endless_request_line_is_cut_off` and `stalled_requests_block_no_scrape`, in `report`. Each scrape now takes a new connection.

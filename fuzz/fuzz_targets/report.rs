//! No panic in reading a simulator's report, which a guest may have written.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let framed = [&(bytes.len() as u32).to_le_bytes(), bytes].concat();
    if let Ok(report) = sim_protocol::read_message::<sim_protocol::Report>(&mut &framed[..]) {
        let shown =
            report.calls.iter().map(ToString::to_string).chain(report.failure.map(|it| it.to_string()));
        shown.for_each(drop);
    }
});

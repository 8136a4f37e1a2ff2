//! An agent's Prometheus metrics: the state of its machine, as the fleet has it.

use std::time::SystemTime;

use coordination::{Member, State};
use prometheus::{GaugeVec, Opts, Registry, Result, TextEncoder};

/// `member` is `None` while the agent is not in the fleet, or can't reach etcd.
pub fn page(member: Option<&Member>, certificate_expiry: SystemTime) -> Result<String> {
    let registry = Registry::new();
    let gauges = |name, help, labels: &[&str], series: Vec<(Vec<&str>, f64)>| {
        let gauges = GaugeVec::new(Opts::new(name, help).namespace("faultline_agent"), labels)?;
        series.into_iter().for_each(|(values, value)| gauges.with_label_values(&values).set(value));
        registry.register(Box::new(gauges))
    };
    let joined = vec![(Vec::new(), f64::from(member.is_some()))];
    gauges("joined", "1 while the agent is in the fleet and can reach etcd.", &[], joined)?;
    let expiry = certificate_expiry.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64();
    let help = "When the agent's certificate expires, as a Unix time.";
    gauges("certificate_expiry_seconds", help, &[], vec![(Vec::new(), expiry)])?;
    if let Some(member) = member {
        let names = State::ALL.map(|state| (state.to_string(), f64::from(state == member.state())));
        let states = names.iter().map(|(name, value)| (vec![name.as_str()], *value)).collect();
        gauges("state", "1 for the machine's state, and 0 for the rest.", &["state"], states)?;
        let reasons = member.reasons().into_iter().map(|(check, why)| (vec![check, why], 1.0)).collect();
        gauges(
            "problem",
            "1 for each reason why the machine is not healthy.",
            &["check", "reason"],
            reasons,
        )?;
        gauges("build", "1 for the agent's build.", &["build"], vec![(vec![&member.machine.build], 1.0)])?;
        let free = member.health.iter().map(|health| (Vec::new(), health.free_disk_bytes as f64)).collect();
        gauges("free_disk_bytes", "Room for runs in the data folder, to within a tenth.", &[], free)?;
    }
    TextEncoder::new().encode_to_string(&registry.gather())
}

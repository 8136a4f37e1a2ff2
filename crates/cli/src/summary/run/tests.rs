use super::*;

#[test]
fn what_is_left_out_is_counted() {
    let shown = |total: usize| {
        let texts: Vec<String> = (1..=total).map(|number| number.to_string()).collect();
        first_few("survived", texts.iter()).into_iter().map(|(_, text)| text).collect::<Vec<_>>()
    };
    assert_eq!(shown(3), ["1", "2", "3"]);
    assert_eq!(shown(5), ["1", "2", "3", "… and 2 more; --json lists them."]);
}

use proptest::prelude::*;

use super::*;

fn payload(size: usize, value: i64) -> Vec<u8> {
    let mut payload = Vec::new();
    Payloads::of_size(size).write(value, &mut payload);
    payload
}

proptest! {
    #[test]
    fn a_payload_with_any_byte_damaged_is_traced_to_its_value(
        size in 32..100_usize, value in 0..1_i64 << 52, at in 0..32_usize, flip in 1..=255_u8,
    ) {
        let (payloads, mut damaged) = (Payloads::of_size(size), payload(size, value));
        damaged[at] ^= flip;
        let Value::Text(kept) = payloads.read(&damaged) else { panic!("it was taken for whole") };
        prop_assert_eq!(&record::damaged_bytes(&kept), &damaged);
        prop_assert_eq!(payloads.original(&damaged), Some(value));
        prop_assert_eq!(payloads.original(&vec![0; size]), None);
    }

    #[test]
    fn a_payload_names_its_value(size in 0..300_usize, value in 0..1_i64 << 52) {
        let payload = payload(size, value);
        prop_assert_eq!(payload.len(), size.max(SHORTEST));
        prop_assert!(payload.iter().all(u8::is_ascii_graphic));
        prop_assert_eq!(Payloads::of_size(size).read(&payload), Value::Int(value));
    }

    #[test]
    fn any_changed_byte_is_damage(size in 24..300_usize, value in 0..1_i64 << 52, at: usize, by in 1..=255_u8) {
        let mut payload = payload(size, value);
        payload[at % size] ^= by;
        prop_assert_eq!(Payloads::of_size(size).read(&payload), record::damaged(&payload));
    }

    #[test]
    fn any_other_length_is_damage(size in 16..300_usize, other in 16..300_usize, value in 0..1_i64 << 52) {
        let payload = payload(other, value);
        prop_assert_eq!(Payloads::of_size(size).read(&payload) == Value::Int(value), size == other);
    }
}

#[test]
fn a_few_values_are_long_and_each_has_one_right_length() {
    let (payloads, mut payload, mut lengths) = (Payloads::of(&Workload::default()), Vec::new(), Vec::new());
    for value in 0..10_000 {
        payloads.write(value, &mut payload);
        assert_eq!(payloads.read(&payload), Value::Int(value));
        assert_eq!(payloads.read(&payload[..32]) == Value::Int(value), payload.len() == 32);
        lengths.push(payload.len());
    }
    assert!((250..350).contains(&lengths.iter().filter(|&&length| length > 32).count()));
    assert!((1536..2048).contains(lengths.iter().max().unwrap()));
}

#[test]
fn bytes_after_the_longest_payload_are_damage() {
    let (payloads, mut bytes) = (Payloads::of_size(1 << 20), Vec::new());
    payloads.write(7, &mut bytes);
    bytes.extend(b"garbage");
    let mut value = Value::of_bytes(&bytes);
    payloads.decode(&mut value);
    assert!(matches!(value, Value::Text(_)));
}

fn ranging(sizes: &str) -> Payloads {
    Payloads::of(&Workload { value_size: Some(sizes.parse().unwrap()), ..Workload::default() })
}

#[test]
fn a_range_of_sizes_is_covered_from_end_to_end_with_each_doubling_as_likely() {
    let payloads = ranging("16 B..64 MiB");
    let sizes: Vec<usize> = (0..22_000).map(|value| payloads.size_of(value)).collect();
    assert!(sizes.iter().all(|size| (16..=64 << 20).contains(size)));
    for power in 4..26 {
        assert!(
            (850..1150).contains(&sizes.iter().filter(|size| size.ilog2() == power).count()),
            "2^{power}"
        );
    }
}

#[test]
fn a_large_damaged_value_is_kept_as_its_digest_and_its_damaged_blocks() {
    let (payloads, size) = (ranging("2 MiB"), 2 << 20);
    let (whole, other) = (payload(size, 7), payload(size, 8));
    let recorded = |bytes: &[u8]| {
        let (read, mut decoded) = (payloads.read(bytes), Value::of_bytes(bytes));
        payloads.decode(&mut decoded);
        assert_eq!(read, decoded);
        let Value::Text(text) = read else { panic!("it was taken for whole") };
        assert!(text.len() < 4096);
        let damaged = DamagedValue::parse(&text, payloads);
        assert!(damaged.blocks().all(|(at, block)| bytes[at..].starts_with(&block)));
        assert_eq!(
            (damaged.original, damaged.length, &damaged.digest),
            (Some(7), bytes.len(), &payload_digest(bytes))
        );
        damaged
    };
    assert_eq!(payloads.read(&whole), Value::Int(7));

    let mut flipped = whole.clone();
    flipped[1_500_000] = 0;
    let damaged = recorded(&flipped);
    assert!(damaged.changed == 1 && damaged.blocks().any(|(_, block)| block.contains(&0)));
    assert_eq!(recorded(&whole[..size - 1]).changed, 0);
    assert_eq!(recorded(&[&whole[..], b"x"].concat()).changed, 0);
    assert!(recorded(&[&whole[..size / 2], &other[size / 2..]].concat()).changed > size / 4);
}

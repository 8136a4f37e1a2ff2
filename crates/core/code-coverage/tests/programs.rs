//! Maps programs that the machine's compilers build.

mod checks;

use std::process::Command;
use std::sync::Arc;

use code_coverage::{CodeMap, Coverage, Functions, Reach, SavedCoverage, Tally, inlined_copies};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const C: &str = "int sign(int number) {
  if (number < 0)
    return -1;
  return 1;
}
int main(int count, char **words) { return sign(count); }
";
const GO: &str = "package main

import \"os\"

//go:noinline
func sign(number int) int {
	if number < 0 {
		panic(number)
	}
	return 1
}

func main() { os.Exit(sign(len(os.Args))) }
";

fn build(file: &str, source: &str, command: &[&str]) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join(file), source).unwrap();
    let mut compiler = Command::new(command[0]);
    compiler.args(&command[1..]).args(["-o", "store", file]).current_dir(folder.path());
    assert!(compiler.status().unwrap().success());
    std::fs::read(folder.path().join("store")).unwrap()
}

/// The lines of each of the function's blocks.
fn lines_of(map: &CodeMap, name: &str) -> Vec<Vec<u32>> {
    let function = map.functions.iter().find(|it| it.name == name).unwrap();
    let blocks = &map.blocks[function.blocks.clone()];
    blocks.iter().map(|block| block.lines.iter().map(|line| line.number).collect()).collect()
}

#[test]
fn a_c_program_has_its_lines_with_dwarf_and_the_same_blocks_when_stripped() {
    let map = CodeMap::of(&build("store.c", C, &["cc", "-g", "-gz"])).unwrap();
    assert_eq!(lines_of(&map, "sign"), [vec![1, 2], vec![3], vec![4], vec![5]]);
    let sign = map.functions.iter().find(|it| it.name == "sign").unwrap();
    assert!(sign.package.ends_with("store.c"), "{sign:?}");

    let stripped = CodeMap::of(&build("store.c", C, &["cc", "-s"])).unwrap();
    let is_probed = |probe| stripped.blocks.iter().any(|block| block.probe == probe);
    assert!(map.blocks[sign.blocks.clone()].iter().all(|block| is_probed(block.probe)));
}

#[test]
fn a_rust_program_is_listed_by_crate_without_the_standard_library() {
    let map = CodeMap::of(&std::fs::read(std::env::current_exe().unwrap()).unwrap()).unwrap();
    let of_crate = |name: &str| map.functions.iter().filter(|it| it.package == name).count();
    assert!(of_crate("code_coverage") > 0 && of_crate("programs") > 0);
    assert_eq!(of_crate("core") + of_crate("std"), 0);
}

#[test]
fn a_go_program_sees_it_map_its_lines_although_it_is_stripped() {
    for mode in ["-buildmode=exe", "-buildmode=pie"] {
        let map = CodeMap::of(&build("store.go", GO, &["go", "build", "-ldflags=-s -w", mode])).unwrap();
        let names = Vec::from_iter(map.functions.iter().map(|it| it.name.as_str()));
        assert_eq!(names, ["main.sign", "main.main"]);
        let blocks = lines_of(&map, "main.sign");
        let block_of = |line| blocks.iter().position(|lines| lines.contains(&line)).unwrap();
        assert!(block_of(7) != block_of(8) && block_of(8) != block_of(10), "{blocks:?}");
    }
}

#[test]
fn a_go_program_sees_it_survive_damage_to_its_table_of_functions() {
    let program = build("store.go", GO, &["go", "build", "-ldflags=-s -w"]);
    let table = program.windows(8).position(|it| it == b"\xf1\xff\xff\xff\0\0\x01\x08").unwrap();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut damaged = |at: usize| {
        let mut bytes = program.clone();
        bytes[at] = rng.random();
        checks::check(&bytes)
    };
    assert!((table..table + 72).filter(|&at| !damaged(at)).count() > 10);

    // The header's address of the text, as a linker might have moved it.
    let mut moved = program.clone();
    moved[table + 24..table + 32].copy_from_slice(&0x40_1003_u64.to_le_bytes());
    assert!(CodeMap::of(&moved).is_err());
}

#[test]
fn a_damaged_c_program_is_mapped_or_refused() {
    let program = build("store.c", C, &["cc", "-g"]);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    let mut damaged = || {
        let mut bytes = program.clone();
        (0..8).for_each(|_| bytes[rng.random_range(0..program.len())] = rng.random());
        checks::check(&bytes)
    };
    let mapped = (0..5000).filter(|_| damaged()).count();
    assert!((1000..5000).contains(&mapped), "{mapped}");
}

#[test]
fn runs_add_up_in_a_corpus_until_the_build_changes() {
    let map = Arc::new(CodeMap::of(&build("store.c", C, &["cc", "-g"])).unwrap());
    let sign = map.functions.iter().find(|it| it.name == "sign").unwrap().blocks.clone();
    let run = |hash: &str, of_sign: [Reach; 4]| {
        let mut blocks = vec![Reach::Never; map.blocks.len()];
        blocks[sign.clone()].copy_from_slice(&of_sign);
        Coverage::of_program("store", hash, map.clone(), blocks)
    };
    let blocks = |coverage: &Coverage| Tally::of(&Vec::from_iter(coverage.functions())).1;
    let (never, faults, calm) = (Reach::Never, Reach::AfterFaults, Reach::WithoutFaults);

    let mut saved = SavedCoverage::default();
    let mut first = run("a", [faults, faults, never, faults]);
    first.exchange_with(&mut saved);
    let lcov = first.to_lcov();
    assert!(
        lcov.contains("FNDA:0,main\nFNDA:1,sign\nFNF:2\nFNH:1\nDA:1,1\nDA:2,1\nDA:3,1\nDA:4,0\n"),
        "{lcov}"
    );

    let mut second = run("a", [calm, never, calm, calm]);
    first.add(&second);
    second.exchange_with(&mut saved);
    assert_eq!((blocks(&second).reached, blocks(&second).after_faults), (4, 1));
    assert_eq!(blocks(&first), blocks(&second));

    let mut rebuilt = run("b", [calm, never, never, never]);
    rebuilt.exchange_with(&mut saved);
    assert_eq!(blocks(&rebuilt).reached, 1);
}

#[test]
fn a_function_is_found_by_the_end_of_its_name_and_in_each_caller_that_has_inlined_it() {
    let c = "static inline int twice(volatile int *number) { return *number *= 2; }
        int first(volatile int *number) { return twice(number) + 1; }
        int main(int count, char **words) { return twice(&count); }";
    let rust = "mod log { #[inline(always)] pub fn twice(number: usize) -> usize { std::hint::black_box(number) * 2 } }
        #[inline(never)] fn first(number: usize) -> usize { log::twice(number) + 1 }
        fn main() { std::process::exit(first(log::twice(std::env::args().count())) as i32) }";
    let go = "package main\nimport \"os\"\nvar total int\nfunc twice(number int) { total += 2 * number }
        //go:noinline\nfunc first(number int) { twice(number) }\nfunc main() { twice(len(os.Args)); first(3); os.Exit(total) }";
    for (file, source, command, name) in [
        ("store.c", c, &["cc", "-g", "-O1", "-fno-inline-functions"][..], "twice"),
        ("store.rs", rust, &["rustc", "-O", "-Cdebuginfo=limited"], "log::twice"),
        ("store.go", go, &["go", "build"], "main.twice"),
    ] {
        let program = build(file, source, command);
        let (functions, copies) = (Functions::of(&program).unwrap(), inlined_copies(&program, name).unwrap());
        let callers = copies.iter().map(|(offset, _)| functions.place_of(*offset).unwrap().function);
        let mut callers = Vec::from_iter(callers.map(|name| name.rsplit([':', '.']).next().unwrap()));
        callers.sort();
        assert_eq!(callers, ["first", "main"], "{file}");
        let first = name.replace("log::", "store::").replace("twice", "first");
        assert_eq!(functions.entries_of(&first).len(), 1, "{file}");
    }
}

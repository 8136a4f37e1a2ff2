//! Finds the instructions that `--probe` names, and names the calls that a replay then observes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::Read;
use std::path::Path;

use anyhow::Result;
use code_coverage::{Functions, Place, inlined_copies, is_elf};
use results::timeline::What;
use sim_debugger::{Call, ProbedProgram};
use simulated_run::{Pinned, files_of_guests, path_on_host};
use verdict::RunDir;

use crate::exit::usage;

/// The registers that carry a function's first arguments, by the numbers that instructions encode.
const C_ARGUMENTS: [usize; 6] = [7, 6, 2, 1, 8, 9];
const GO_ARGUMENTS: [usize; 6] = [0, 3, 1, 7, 6, 8];
const MAX_SUGGESTIONS: usize = 8;

#[derive(Default)]
pub struct Probes(Vec<Program>);

struct Program {
    /// As guests see it.
    path: String,
    functions: Functions,
    offsets: BTreeMap<u64, Probe>,
    stops: BTreeSet<u64>,
}

enum Probe {
    Entry,
    /// With the inlined function's name.
    Inlined(String),
    Line(String),
}

impl Probes {
    /// Each name is looked for in the files that the run ships. Only if none has it, it is looked for in the system's files
    /// that the run used. Every error is a usage error.
    pub fn find(names: &[String], stop: Option<&str>, pinned: &Pinned, run_dir: &RunDir) -> Result<Probes> {
        let mut missing = BTreeSet::from_iter(names.iter().map(String::as_str).chain(stop));
        let (mut programs, mut similar) = (Vec::new(), BTreeSet::new());
        for paths in files_of_guests(pinned, run_dir).map_err(usage)? {
            let wanted = missing.clone();
            for path in paths.into_iter().filter(|_| !wanted.is_empty()) {
                let Some((functions, bytes)) = functions_in(&path_on_host(run_dir, &path)) else { continue };
                let mut program =
                    Program { path, functions, offsets: BTreeMap::new(), stops: BTreeSet::new() };
                for &name in &wanted {
                    if program.add(name, Some(name) == stop, &bytes) {
                        missing.remove(name);
                    } else {
                        let like = program.functions.names_like(name).take(MAX_SUGGESTIONS);
                        similar.extend(like.map(|other| (name, other.to_owned())));
                    }
                }
                programs.extend(Some(program).filter(|program| !program.offsets.is_empty()));
            }
        }
        let Some(&name) = missing.first() else { return Ok(Probes(programs)) };
        let similar = similar.iter().filter(|(of, _)| *of == name).take(MAX_SUGGESTIONS);
        let similar = String::from_iter(similar.map(|(_, other)| format!("\n  similar: {other}")));
        Err(usage(match source_line(name) {
            Some(_) => format!(
                "no program of that run has code for {name}; try another line, or build with line tables"
            ),
            None => format!(
                "no program of that run has a function {name}; if it was inlined, build with debug information{similar}"
            ),
        }))
    }

    pub fn for_simulator(&self) -> Vec<ProbedProgram> {
        let describe = |Program { path, offsets, stops, .. }: &Program| ProbedProgram {
            path: path.clone(),
            offsets: offsets.keys().copied().collect(),
            stops: stops.iter().copied().collect(),
        };
        self.0.iter().map(describe).collect()
    }

    pub fn describe(&self, call: &Call) -> Option<What> {
        let Program { functions, offsets, .. } = self.0.get(call.program as usize)?;
        let (place, thread) = (functions.place_of(call.offset)?, call.thread);
        let function = place.function.to_owned();
        Some(match offsets.get(&call.offset)? {
            Probe::Entry => {
                let registers = if place.is_go { GO_ARGUMENTS } else { C_ARGUMENTS };
                // The return address is that of the instruction after the call, which may be on the next line.
                let caller = call.returns_to.and_then(|offset| functions.place_of(offset.checked_sub(1)?));
                let caller = caller.map(|caller| match line_of(&caller) {
                    Some(line) => format!("{} at {line}", caller.function),
                    None => caller.function.to_owned(),
                });
                let arguments = registers.map(|register| call.registers[register]).into();
                What::Call { thread, function, line: None, arguments, caller }
            }
            Probe::Inlined(name) => What::Call {
                thread,
                function: name.clone(),
                line: None,
                arguments: Vec::new(),
                caller: Some(function),
            },
            Probe::Line(line) => {
                What::Call { thread, function, line: Some(line.clone()), arguments: Vec::new(), caller: None }
            }
        })
    }
}

impl Program {
    /// Returns whether the program, whose file has these `bytes`, has it.
    fn add(&mut self, name: &str, is_stop: bool, bytes: &[u8]) -> bool {
        let probes: Vec<(u64, Probe)> = match source_line(name) {
            Some((file, number)) => self
                .functions
                .starts_of_line(file, number)
                .into_iter()
                .map(|offset| (offset, Probe::Line(name.into())))
                .collect(),
            None => {
                let copies = inlined_copies(bytes, name).into_iter().flatten();
                let entries =
                    self.functions.entries_of(name).into_iter().map(|offset| (offset, Probe::Entry));
                copies.map(|(offset, name)| (offset, Probe::Inlined(name))).chain(entries).collect()
            }
        };
        let has_it = !probes.is_empty();
        self.stops.extend(probes.iter().filter(|_| is_stop).map(|(offset, _)| offset));
        self.offsets.extend(probes);
        has_it
    }
}

fn source_line(name: &str) -> Option<(&str, u32)> {
    name.rsplit_once(':').and_then(|(file, number)| Some((file, number.parse().ok()?)))
}

fn line_of(place: &Place) -> Option<String> {
    place.line.map(|(path, number)| format!("{}:{number}", path.rsplit('/').next().unwrap_or(path)))
}

/// `None` for anything but a program or a library.
fn functions_in(path: &Path) -> Option<(Functions, Vec<u8>)> {
    let mut start = [0; 4];
    path.is_file().then(|| File::open(path).and_then(|mut file| file.read_exact(&mut start)))?.ok()?;
    let bytes = is_elf(&start).then(|| fs::read(path))?.ok()?;
    Some((Functions::of(&bytes).ok()?, bytes))
}

//! Writes coverage as an LCOV tracefile. A probe fires once, so every count is 0 or 1.

use std::collections::BTreeMap;
use std::fmt::{self, Write};

use crate::{Coverage, Reach};

#[derive(Default)]
struct SourceFile<'a> {
    /// By name, the first line and whether it was reached. The copies of a generic function share an entry.
    functions: BTreeMap<&'a str, (u32, bool)>,
    lines: BTreeMap<u32, bool>,
}

impl Coverage {
    /// A function with no lines is listed under its program's name, on line 1.
    pub fn to_lcov(&self) -> String {
        let mut files = BTreeMap::<&str, SourceFile>::new();
        for it in self.functions() {
            let path = |file: u32| it.map.files[file as usize].as_str();
            let (file, line) =
                it.map.line_of(it.function).map_or((it.program, 1), |it| (path(it.file), it.number));
            let functions = &mut files.entry(file).or_default().functions;
            functions.entry(&it.function.name).or_insert((line, false)).1 |= it.reach() != Reach::Never;
            for (block, &reach) in it.map.blocks[it.function.blocks.clone()].iter().zip(it.blocks) {
                for line in block.lines.iter().filter(|line| line.number > 0) {
                    let lines = &mut files.entry(path(line.file)).or_default().lines;
                    *lines.entry(line.number).or_default() |= reach != Reach::Never;
                }
            }
        }
        let mut text = String::new();
        files
            .iter()
            .try_for_each(|(path, file)| file.write(path, &mut text))
            .expect("a string takes any text");
        text
    }
}

impl SourceFile<'_> {
    fn write(&self, path: &str, to: &mut String) -> fmt::Result {
        // The format has no escapes, and its readers split a record at commas.
        let field = |name: &str| name.replace(char::is_control, " ").replace(',', ";");
        writeln!(to, "SF:{}", path.replace(char::is_control, " "))?;
        for (name, (line, _)) in &self.functions {
            writeln!(to, "FN:{line},{}", field(name))?;
        }
        for (name, &(_, is_reached)) in &self.functions {
            writeln!(to, "FNDA:{},{}", u8::from(is_reached), field(name))?;
        }
        let reached = self.functions.values().filter(|(_, is_reached)| *is_reached).count();
        writeln!(to, "FNF:{}\nFNH:{reached}", self.functions.len())?;
        for (line, &is_reached) in &self.lines {
            writeln!(to, "DA:{line},{}", u8::from(is_reached))?;
        }
        let reached = self.lines.values().filter(|&&is_reached| is_reached).count();
        writeln!(to, "LF:{}\nLH:{reached}\nend_of_record", self.lines.len())
    }
}

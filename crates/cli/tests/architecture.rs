//! Checks the layers, `ARCHITECTURE.md` and the build id against the manifests.

#[allow(dead_code, reason = "only Cargo calls its `main`")]
#[path = "../build.rs"]
mod build;

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

const ARCHITECTURE: &str = include_str!("../../../ARCHITECTURE.md");
const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Each layer, and the layers that its crates may import. `report` and `cli` are layers of one crate.
const LAYERS: [(&str, &[&str]); 7] = [
    ("core", &["core"]),
    ("check", &["core", "check"]),
    ("platform", &["core", "platform"]),
    ("sim", &["core", "sim"]),
    ("run", &["core", "check", "platform", "sim", "run"]),
    ("report", &["core", "check"]),
    ("cli", &["core", "check", "platform", "sim", "run", "report"]),
];

#[test]
fn a_crate_imports_only_from_the_layers_that_its_own_may_use() {
    for name in crates().iter().filter(|name| layer(name) != "tests") {
        let (_, allowed) = LAYERS.iter().find(|(known, _)| *known == layer(name)).expect("a known layer");
        for import in imports(name) {
            assert!(allowed.contains(&&*layer(&import)), "{name} imports {import}, from {}", layer(&import));
        }
    }
}

#[test]
fn the_table_lists_every_crate_in_its_layer_and_after_all_that_it_imports() {
    let rows = rows();
    let listed: BTreeSet<String> = rows.iter().map(|(_, name)| name.clone()).collect();
    assert_eq!(listed, crates());
    for (row, (listed_layer, name)) in rows.iter().enumerate() {
        assert_eq!(*listed_layer, layer(name), "the layer of {name}");
        for import in imports(name) {
            assert!(rows[..row].iter().any(|(_, above)| *above == import), "{name} imports {import}");
        }
    }
}

#[test]
fn the_modules_of_the_controller_and_of_the_nemesis_import_one_another_in_no_cycle() {
    for name in ["controller", "nemesis"] {
        let mut modules = module_imports(&folders()[name].join("src"));
        assert!(modules.values().any(|imports| !imports.is_empty()));
        while let Some((leaf, _)) =
            modules.iter().find(|(_, imports)| imports.iter().all(|import| !modules.contains_key(import)))
        {
            modules.remove(&leaf.clone());
        }
        assert!(modules.is_empty(), "these modules of {name} are in a cycle, or import one: {modules:#?}");
    }
}

/// Each top-level module in `src`, and the other names that its files reach by `crate::`, in an import or in place.
fn module_imports(src: &Path) -> BTreeMap<String, BTreeSet<String>> {
    fn text(path: &Path) -> String {
        match fs::read_dir(path) {
            Ok(entries) => entries.map(|entry| text(&entry.unwrap().path())).collect(),
            Err(_) => fs::read_to_string(path).unwrap(),
        }
    }
    let of_module = |path: PathBuf| {
        let (module, text) = (path.file_stem().unwrap().to_str().unwrap().to_owned(), text(&path));
        let code: String = text.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
        let paths = code.split("crate::").skip(1).map(|rest| rest.split(';').next().unwrap());
        let items = paths.flat_map(|path| match path.strip_prefix('{') {
            Some(list) => list.split([',', '}']).collect(),
            None => vec![path],
        });
        let imports = items.map(|item| item.split(':').next().unwrap().trim().to_owned());
        let imports = imports.filter(|import| *import != module).collect();
        (module, imports)
    };
    fs::read_dir(src).unwrap().map(|entry| of_module(entry.unwrap().path())).collect()
}

#[test]
fn the_build_id_covers_every_crate_of_the_program() {
    let inputs = build::inputs(Path::new(ROOT)).unwrap();
    for name in built_from("cli") {
        for part in ["src", "Cargo.toml"] {
            assert!(inputs.contains(&folders()[&name].join(part)), "the build id omits {name}/{part}");
        }
    }
}

#[test]
fn the_build_id_changes_with_a_source_file_a_manifest_or_the_lock_file() {
    let root = tempfile::tempdir().unwrap();
    fs::create_dir_all(root.path().join("crates/layer/one/src/module")).unwrap();
    let files =
        ["Cargo.toml", "Cargo.lock", "crates/layer/one/Cargo.toml", "crates/layer/one/src/module/file.rs"];
    files.iter().for_each(|file| fs::write(root.path().join(file), "before").unwrap());
    let id = || build::id(&build::inputs(root.path()).unwrap()).unwrap();
    for file in files {
        let before = id();
        fs::write(root.path().join(file), "after").unwrap();
        assert_ne!(id(), before, "{file}");
    }
}

#[test]
fn the_verifier_and_the_checker_share_only_history_and_the_interpreter_of_a_teams_model() {
    let (checker, verifier) = (built_from("checker"), built_from("verifier"));
    assert_eq!(Vec::from_iter(checker.intersection(&verifier)), ["history", "model-file"]);
}

#[test]
fn the_reference_store_stands_apart() {
    assert_eq!(imports("refstore"), BTreeSet::new());
    assert!(!built_from("cli").contains("refstore"));
}

/// No other test builds `faultline` with that feature.
#[test]
fn all_programs_builds_each_program_with_the_libraries_of_its_own_package() {
    let cli = manifest("cli");
    let enabled = cli["features"]["all-programs"].as_array().unwrap();
    for program in cli["bin"].as_array().unwrap() {
        let source = folders()["cli"].join(program["path"].as_str().unwrap()).canonicalize().unwrap();
        let is_owner = |name: &String| source.starts_with(folders()[name].canonicalize().unwrap());
        let owner = crates().into_iter().find(is_owner).unwrap();
        // This program only calls its library.
        if owner == "adapters" {
            continue;
        }
        for (library, wanted) in manifest(&owner)["dependencies"].as_table().unwrap() {
            let lacks =
                format!("{owner} uses {library} = {wanted}; add that to all-programs in cli/Cargo.toml");
            let given = cli["dependencies"].get(library).expect(&lacks);
            let is_enabled =
                given.get("optional").is_none() || enabled.contains(&format!("dep:{library}").into());
            assert!(is_enabled && version(given) == version(wanted), "{lacks}");
            assert!(features(wanted).iter().all(|feature| features(given).contains(feature)), "{lacks}");
        }
    }
}

fn version(dependency: &toml::Value) -> Option<&str> {
    dependency.get("version").unwrap_or(dependency).as_str()
}

fn features(dependency: &toml::Value) -> &[toml::Value] {
    dependency.get("features").and_then(toml::Value::as_array).map_or(&[], Vec::as_slice)
}

#[test]
fn every_source_path_that_it_names_exists() {
    let folders = folders();
    let resolve =
        |word: &str| word.split_once('/').and_then(|(name, rest)| Some(folders.get(name)?.join(rest)));
    let paths: Vec<PathBuf> = quoted(ARCHITECTURE).filter_map(resolve).collect();
    assert!(!paths.is_empty());
    for path in paths {
        assert!(path.exists(), "there is no {}", path.display());
    }
}

/// The layer and the crate of each row of the table of crates, from the top. An empty first cell repeats the layer above.
fn rows() -> Vec<(String, String)> {
    let table = ARCHITECTURE.lines().skip_while(|line| !line.starts_with("| Layer | Crate |")).skip(2);
    let mut layer = "";
    let row = |line: &'static str| {
        let mut cells = line.split('|').skip(1);
        layer = quoted(cells.next()?).next().unwrap_or(layer);
        Some((layer.to_owned(), quoted(cells.next()?).next()?.to_owned()))
    };
    table.map_while(row).collect()
}

/// The crate's folder directly under `crates`, or else `tests`.
fn layer(name: &str) -> String {
    let folders = folders();
    let Ok(path) = folders[name].strip_prefix(Path::new(ROOT).join("crates")) else { return "tests".into() };
    path.iter().next().unwrap().to_str().unwrap().to_owned()
}

fn quoted(markdown: &str) -> impl Iterator<Item = &str> {
    markdown.split('`').skip(1).step_by(2)
}

fn crates() -> BTreeSet<String> {
    folders().into_keys().collect()
}

/// Each crate's folder, by its name.
fn folders() -> BTreeMap<String, PathBuf> {
    let (mut found, mut pending) =
        (BTreeMap::new(), vec![Path::new(ROOT).join("crates"), Path::new(ROOT).join("tests")]);
    while let Some(folder) = pending.pop() {
        if folder.join("Cargo.toml").exists() {
            found.insert(folder.file_name().unwrap().to_str().unwrap().to_owned(), folder);
        } else if folder.is_dir() {
            pending.extend(fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()));
        }
    }
    found
}

fn manifest(name: &str) -> toml::Table {
    fs::read_to_string(folders()[name].join("Cargo.toml")).unwrap().parse().unwrap()
}

/// The workspace's crates that `name` depends on, without its dev-dependencies.
fn imports(name: &str) -> BTreeSet<String> {
    let manifest = manifest(name);
    let dependencies = manifest["dependencies"].as_table().unwrap();
    crates().into_iter().filter(|ours| dependencies.contains_key(ours)).collect()
}

/// `name` and all that it imports, directly or not.
fn built_from(name: &str) -> BTreeSet<String> {
    imports(name).iter().flat_map(|import| built_from(import)).chain([name.into()]).collect()
}

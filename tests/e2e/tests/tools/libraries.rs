//! The adapter libraries for Python and Go: their own tests, and an adapter that is built on each.

use e2e::repository;

use crate::user_dir::UserDir;

fn user_dir() -> UserDir {
    let user_dir = UserDir::new();
    user_dir.run(&format!("cp -r {:?} {:?} .", repository("libraries"), repository("examples")), 0);
    user_dir
}

#[test]
fn the_python_library_passes_its_tests_and_its_example_conforms() {
    let user_dir = user_dir();
    user_dir
        .run("cd libraries/python; python3 -m unittest test_adapter test_examples test_pool test_serving", 0);
    assert_eq!(user_dir.json("faultline conform examples/etcd-program.toml", 0)["conforms"], true);
}

#[test]
fn the_asyncio_example_conforms_and_its_cpu_is_counted() {
    let user_dir = user_dir();
    user_dir
        .run("cp libraries/python/faultline_adapter.py examples/adapters/refstore_asyncio.py examples", 0);
    let ship = r#"s|, "refstore-adapter"|, "faultline_adapter.py", "refstore_asyncio.py"|"#;
    let command = r#"s|"refstore-adapter"|"python3", "/files/refstore_asyncio.py"|"#;
    user_dir.run(&format!("sed -i '{ship}; {command}' examples/refstore-program.toml"), 0);
    assert_eq!(user_dir.json("faultline conform examples/refstore-program.toml", 0)["conforms"], true);

    user_dir.run("sed -i 's/^kinds.*/kinds = []/; /^shapes/d' examples/refstore-program.toml", 0);
    let result =
        user_dir.json("faultline run examples/refstore-program.toml --seed 1 --duration 2s --rate 100", 0);
    assert!(result["cost"]["processes"].as_array().unwrap().iter().any(|it| it["process"] == "adapters"));
}

#[test]
fn the_go_library_passes_its_tests_and_its_example_conforms() {
    let user_dir = user_dir();
    user_dir.run("(cd libraries/go; go test); cd examples/adapters/refstore; go build -o ../..", 0);
    assert_eq!(user_dir.json("faultline conform examples/refstore-program.toml", 0)["conforms"], true);
    user_dir.run("sed -i 's/\"register\"/\"lock\"/; /^mix/d' examples/refstore-program.toml", 0);
    assert_eq!(user_dir.json("faultline conform examples/refstore-program.toml", 0)["conforms"], true);

    // The same adapter, but for calling a lost reply a certain failure.
    let lie = r#"sed -i 's/Unknown(errors.New("no reply"))/Failed(errors.New("no reply"))/' main.go"#;
    user_dir.run(&format!("cd examples/adapters/refstore; {lie}; go build -o ../.."), 0);
    assert_eq!(user_dir.json("faultline conform examples/refstore-program.toml", 1)["conforms"], false);
}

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
    user_dir.run("cd libraries/python; python3 -m unittest test_adapter test_examples", 0);
    assert_eq!(user_dir.json("faultline conform examples/etcd-program.toml", 0)["conforms"], true);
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

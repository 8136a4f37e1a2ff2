//! The adapter libraries for Python, Go and Java: their own tests, and an adapter that is built on each.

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

const JAVA_PLAN: &str = "examples/adapters/java/plan.toml";

/// By the command at the top of the example's plan.
fn compile_java_example(user_dir: &UserDir) {
    let plan = user_dir.text(JAVA_PLAN);
    let javac = plan.lines().find(|line| line.contains(" javac ")).unwrap().trim_start_matches('#');
    user_dir.run(&format!("cd examples/adapters/java; {javac}"), 0);
}

#[test]
fn the_java_library_passes_its_tests() {
    let tests = "cd libraries/java; javac -d classes */faultline/*.java; java -cp classes faultline.Tests";
    assert!(user_dir().run(tests, 0).contains("passed: "));
}

#[test]
fn the_java_example_conforms_from_a_cold_jvm() {
    let user_dir = user_dir();
    compile_java_example(&user_dir);
    assert_eq!(user_dir.json(&format!("faultline conform {JAVA_PLAN}"), 0)["conforms"], true);
}

#[test]
fn the_java_example_serves_a_simulated_run_and_its_replay() {
    let user_dir = user_dir();
    compile_java_example(&user_dir);
    let run = format!("faultline run {JAVA_PLAN} --engine simulated --seed 1 --rate 100 --duration 6s");
    user_dir.run(&format!("{run} --out run"), 0);
    // Where the processor can't trap `cpuid`, a JVM's replay may differ, and `doctor` says so.
    if std::fs::read_to_string("/proc/cpuinfo").unwrap().contains(" cpuid_fault") {
        assert_eq!(user_dir.json("faultline replay run", 0)["identical"], true);
    }
}

"""Other people's readers of our outputs. `readers.py NAME ARGUMENT...` prints what one saw, as JSON."""

import json
import sys
import tomllib
import urllib.request


def junit(path):
    """For each suite, the kind and message of every test that did not pass."""
    from junitparser import JUnitXml

    return {
        suite.name: [[type(result).__name__, result.message] for case in suite for result in case.result]
        for suite in JUnitXml.fromfile(path)
    }


def metrics(place):
    """Each sample, under its name and then its labels' values."""
    from prometheus_client.parser import text_string_to_metric_families

    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    page = direct.open(place) if place.startswith("http") else open(place, "rb")
    return {
        " ".join([sample.name, *(value for _, value in sorted(sample.labels.items()))]): sample.value
        for family in text_string_to_metric_families(page.read().decode())
        for sample in family.samples
    }


def sql(query):
    import duckdb

    return duckdb.sql(query).fetchall()


def validate(schema, *paths):
    from jsonschema import Draft202012Validator as Validator

    schema = json.load(open(schema))
    Validator.check_schema(schema)
    load = lambda path: (tomllib if path.endswith(".toml") else json).load(open(path, "rb"))
    return [f"{path}: {error.message}" for path in paths for error in Validator(schema).iter_errors(load(path))]


print(json.dumps(globals()[sys.argv[1]](*sys.argv[2:])))

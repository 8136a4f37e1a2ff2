package faultline;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/** One line from Faultline. */
record Request(Map<String, Object> fields) {
    static Request parse(String line) {
        return new Request(asObject(Json.parse(line)));
    }

    String f() {
        return text("f");
    }

    String node() {
        return text("node");
    }

    List<String> nodes() {
        return ((List<?>) value("nodes")).stream().map(String.class::cast).toList();
    }

    Duration timeout() {
        return Duration.ofMillis(number("timeout_ms"));
    }

    Object value(String name) {
        return fields.get(name);
    }

    String text(String name) {
        return (String) value(name);
    }

    long number(String name) {
        return (Long) value(name);
    }

    /** Empty if the field is no object. */
    Map<String, Object> object(String name) {
        return value(name) instanceof Map ? asObject(value(name)) : Map.of();
    }

    @SuppressWarnings("unchecked") // Every Map that Json makes has this type.
    private static Map<String, Object> asObject(Object value) {
        return (Map<String, Object>) value;
    }
}

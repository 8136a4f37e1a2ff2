package faultline;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** One operation of a group model. In its arguments and settings, an object is a Map, an array a List, and an integer a Long. */
public final class Call {
    private static final Map<String, ChronoUnit> UNITS = Map.of("h", ChronoUnit.HOURS, "m", ChronoUnit.MINUTES,
            "s", ChronoUnit.SECONDS, "ms", ChronoUnit.MILLIS, "us", ChronoUnit.MICROS, "ns", ChronoUnit.NANOS);

    private final Request request;
    private final List<Map<String, Object>> received = new ArrayList<>();

    Call(Request request) {
        this.request = request;
    }

    /** The names of the model and the operation, as in {@code "lock-acquire"}. */
    public String f() {
        return request.f();
    }

    /** The group of keys. */
    public String key() {
        return request.text("key");
    }

    /** As on the model's page. */
    public Object args() {
        return request.value("args");
    }

    /** One field of {@link #args}, or null if it has none of that name. */
    public Object arg(String name) {
        return request.object("args").get(name);
    }

    /** The model's. */
    public Map<String, Object> settings() {
        return request.object("settings");
    }

    /** One of {@link #settings} that is a duration of up to some hours, which comes as text such as {@code "1s 500ms"}. */
    public Duration duration(String name) {
        Duration sum = Duration.ZERO;
        for (String part : ((String) settings().get(name)).split(" ")) {
            int digits = (int) part.chars().takeWhile(Character::isDigit).count();
            sum = sum.plus(Long.parseLong(part.substring(0, digits)), UNITS.get(part.substring(digits)));
        }
        return sum;
    }

    /** Notes a value that the store returned, so that it is judged even if the call then fails. */
    public synchronized void received(String value) {
        received.add(Map.of("value", value));
    }

    /** As {@link #received(String)}, for a value that this key of a transaction held. */
    public synchronized void received(long key, String value) {
        received.add(Map.of("key", key, "value", value));
    }

    synchronized List<Map<String, Object>> allReceived() {
        return List.copyOf(received);
    }
}

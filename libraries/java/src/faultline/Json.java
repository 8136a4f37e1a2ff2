package faultline;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Just enough JSON for the protocol. The JDK has none, and a library might clash with the version that a store's client
 * needs, and would slow every start of the JVM.
 */
final class Json {
    private static final String ESCAPES = "\"\\/bfnrt";
    private static final String ESCAPED = "\"\\/\b\f\n\r\t";
    private static final int MAX_DEPTH = 256;

    private final String text;
    private int at;

    private Json(String text) {
        this.text = text;
    }

    /** Throws IllegalArgumentException unless the text is one value. */
    static Object parse(String text) {
        Json parser = new Json(text);
        Object value = parser.value(0);
        parser.skipSpaces();
        parser.require(parser.at == text.length());
        return value;
    }

    /** The result is ASCII. Throws {@link Unreadable} for a value that JSON can't hold. */
    static String encode(Object value) {
        StringBuilder out = new StringBuilder();
        append(out, value, 0);
        return out.toString();
    }

    private Object value(int depth) {
        require(depth < MAX_DEPTH);
        if (accept("\"")) {
            return restOfString();
        } else if (accept("{")) {
            Map<String, Object> fields = new LinkedHashMap<>();
            while (!accept("}")) {
                require((fields.isEmpty() || accept(",")) && accept("\""));
                String name = restOfString();
                require(accept(":"));
                fields.put(name, value(depth + 1));
            }
            return fields;
        } else if (accept("[")) {
            List<Object> items = new ArrayList<>();
            while (!accept("]")) {
                require(items.isEmpty() || accept(","));
                items.add(value(depth + 1));
            }
            return items;
        } else if (accept("true")) {
            return true;
        } else if (accept("false")) {
            return false;
        }
        return accept("null") ? null : number();
    }

    private Object number() {
        int start = at;
        boolean isInteger = true;
        for (; at < text.length() && "0123456789-+.eE".indexOf(text.charAt(at)) >= 0; at++) {
            isInteger &= ".eE".indexOf(text.charAt(at)) < 0;
        }
        String digits = text.substring(start, at);
        if (!isInteger) {
            return Double.valueOf(digits);
        }
        BigInteger integer = new BigInteger(digits);
        return integer.bitLength() < Long.SIZE ? (Object) integer.longValue() : integer;
    }

    private String restOfString() {
        StringBuilder string = new StringBuilder();
        for (char next = next(); next != '"'; next = next()) {
            string.append(next == '\\' ? restOfEscape() : next);
        }
        return string.toString();
    }

    private char restOfEscape() {
        char letter = next();
        if (letter == 'u') {
            return (char) HexFormat.fromHexDigits(new String(new char[] {next(), next(), next(), next()}));
        }
        require(ESCAPES.indexOf(letter) >= 0);
        return ESCAPED.charAt(ESCAPES.indexOf(letter));
    }

    private char next() {
        require(at < text.length());
        return text.charAt(at++);
    }

    private boolean accept(String token) {
        skipSpaces();
        boolean isNext = text.startsWith(token, at);
        at += isNext ? token.length() : 0;
        return isNext;
    }

    private void skipSpaces() {
        while (at < text.length() && text.charAt(at) <= ' ') {
            at++;
        }
    }

    private void require(boolean condition) {
        if (!condition) {
            throw new IllegalArgumentException("malformed JSON at character " + at);
        }
    }

    private static void append(StringBuilder out, Object value, int depth) {
        if (depth >= MAX_DEPTH) {
            throw new Unreadable("the client's answer is nested too deeply");
        } else if (value instanceof CharSequence string) {
            appendString(out, string.toString());
        } else if (value instanceof Map<?, ?> fields) {
            String before = "";
            out.append('{');
            for (Map.Entry<?, ?> field : fields.entrySet()) {
                appendString(out.append(before), String.valueOf(field.getKey()));
                append(out.append(':'), field.getValue(), depth + 1);
                before = ",";
            }
            out.append('}');
        } else if (value instanceof Collection<?> items) {
            String before = "";
            out.append('[');
            for (Object item : items) {
                append(out.append(before), item, depth + 1);
                before = ",";
            }
            out.append(']');
        } else if (value == null || value instanceof Boolean || value instanceof Number it && Double.isFinite(it.doubleValue())) {
            out.append(value);
        } else {
            throw new Unreadable("the client's answer has a " + value.getClass().getName() + ", which is no JSON");
        }
    }

    /** Half of a surrogate pair becomes U+FFFD, so that a damaged value still reaches the checker. */
    private static void appendString(StringBuilder out, String string) {
        out.append('"');
        for (int index = 0; index < string.length(); ) {
            int point = string.codePointAt(index);
            index += Character.charCount(point);
            if (point >= ' ' && point <= '~') {
                out.append(point == '"' || point == '\\' ? "\\" : "").append((char) point);
                continue;
            }
            for (char unit : Character.toChars(Character.getType(point) == Character.SURROGATE ? 0xfffd : point)) {
                out.append("\\u").append(HexFormat.of().toHexDigits(unit));
            }
        }
        out.append('"');
    }
}

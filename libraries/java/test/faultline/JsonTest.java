package faultline;

import static faultline.Tests.expect;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

final class JsonTest {
    public static void eachKindOfValueIsRead() {
        String text = " {\"a\": [1, -2.5e1, 18446744073709551615, true, false, null], \"b\": {}, \"c\": \"\\u0041\\\"\\\\\\/\"} ";
        expect("{a=[1, -25.0, 18446744073709551615, true, false, null], b={}, c=A\"\\/}", Json.parse(text));
        expect("true", Json.parse("\"\\b\\f\\n\\r\\t\"").equals("\b\f\n\r\t"));
    }

    public static void anAnswerIsOneLineOfAsciiWhateverItsValueHolds() {
        expect("\"\\u000a\\u0000\\u00ff\\ud83d\\ude00\\ufffd\"", Json.encode("\n\0\u00ff\ud83d\ude00\ud83d"));
    }

    public static void randomValuesSurviveAndDamagedTextIsReadOrRefused() {
        Random random = new Random(1);
        int refused = 0;
        for (int round = 0; round < 20_000; round++) {
            Object value = draw(random, 3);
            StringBuilder text = new StringBuilder(Json.encode(value));
            expect("true", java.util.Objects.equals(Json.parse(text.toString()), value));

            text.setCharAt(random.nextInt(text.length()), "{}[]\",:\\u-e0 \u00ff".charAt(random.nextInt(14)));
            text.setLength(text.length() - random.nextInt(2) * random.nextInt(text.length()));
            refused += isRefused(text.toString()) ? 1 : 0;
        }
        expect("true", refused > 10_000);
    }

    public static void malformedTextIsRefused() {
        for (String text : List.of("", "[1,]", "[1 2]", "{\"a\"}", "{\"a\":1,}", "1 1", "\"\\x\"", "\"\\u12\"", "[".repeat(100_000))) {
            expect("true", isRefused(text));
        }
    }

    private static boolean isRefused(String text) {
        try {
            Json.parse(text);
            return false;
        } catch (IllegalArgumentException refusal) {
            return true;
        }
    }

    private static Object draw(Random random, int depth) {
        List<Object> items = new ArrayList<>();
        Map<String, Object> fields = new HashMap<>();
        for (int count = depth == 0 ? 0 : random.nextInt(3); count > 0; count--) {
            items.add(draw(random, depth - 1));
            fields.put(text(random), items.get(items.size() - 1));
        }
        Object[] choices = {
            items, fields, text(random), random.nextLong(), random.nextGaussian(), BigInteger.ONE.shiftLeft(63), true, null
        };
        return choices[random.nextInt(choices.length)];
    }

    private static String text(Random random) {
        return new String(random.ints(3, 0, 300).toArray(), 0, 3);
    }
}

package faultline;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;

/** Runs each public static method of the test classes. The tests use no framework, so that they need only a JDK. */
final class Tests {
    private Tests() {}

    public static void main(String[] arguments) throws IllegalAccessException {
        int failures = 0;
        for (Class<?> suite : List.of(JsonTest.class, ErrorsTest.class, DispatcherTest.class, PoolTest.class)) {
            for (Method test : suite.getDeclaredMethods()) {
                try {
                    if (Modifier.isPublic(test.getModifiers())) {
                        test.invoke(null);
                        System.out.println("passed: " + test.getName());
                    }
                } catch (InvocationTargetException failure) {
                    failure.getCause().printStackTrace();
                    failures++;
                }
            }
        }
        System.exit(failures == 0 ? 0 : 1);
    }

    /** {@code wanted} is the values as a list prints them, without its brackets. */
    static void expect(String wanted, Object... values) {
        String got = Arrays.toString(values);
        if (!got.equals("[" + wanted + "]")) {
            throw new AssertionError("wanted [" + wanted + "], got " + got);
        }
    }
}

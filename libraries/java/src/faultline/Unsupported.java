package faultline;

/** The adapter or its client leaves a method out. */
final class Unsupported extends Failed {
    private static final long serialVersionUID = 1;

    Unsupported(String method) {
        super("the adapter has no " + method);
    }
}

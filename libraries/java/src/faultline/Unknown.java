package faultline;

/** The store answered with an error, or not at all, and the request may have taken effect. */
public final class Unknown extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Unknown(String why) {
        super(why);
    }

    public Unknown(String why, Throwable cause) {
        super(why, cause);
    }

    public Unknown(Throwable cause) {
        super(cause);
    }
}

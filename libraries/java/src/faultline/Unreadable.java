package faultline;

/** The store replied, and the reply can't be passed on. It may have been damaged, so the run can't pass. */
public final class Unreadable extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Unreadable(String why) {
        super(why);
    }

    public Unreadable(String why, Throwable cause) {
        super(why, cause);
    }

    public Unreadable(Throwable cause) {
        super(cause);
    }
}

# Bugs

Each bug that was found in Faultline has one file here: how it showed, its cause, the fix, its test and any cost.

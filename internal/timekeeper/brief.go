package timekeeper

// BriefCall is the method that every stamp waits for, which is brief as package trunk defines it.
const BriefCall = string(readCall)

# The ration is a window on the backlog

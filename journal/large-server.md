# The large server

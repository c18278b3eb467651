# Moves behind slow ports

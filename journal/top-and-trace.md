# Naming a costly creator and a slow callee

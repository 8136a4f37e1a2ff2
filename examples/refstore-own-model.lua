-- A register whose `del` says whether it removed a value, which Faultline's own register does not check.
-- The reference store's adapter sends each operation as the command of that name, and a `draw` lists its arguments.
return {
  initial = nil,
  operations = {
    get = {
      weight = 5,
      read = function(held) return held end,
    },
    set = {
      weight = 2,
      draw = function(random, unique) return { tostring(unique) } end,
      step = function(held, args) return args[1], "OK" end,
    },
    cas = {
      weight = 2,
      draw = function(random, unique, seen) return { seen or "none", tostring(unique) } end,
      step = function(held, args)
        local expected, value = args[1], args[2]
        if held == expected then return value, { 1, held } end
        return held, { 0, held or null }
      end,
    },
    del = {
      step = function(held) return nil, held and 1 or 0 end,
    },
  },
}

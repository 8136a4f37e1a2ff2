return {
  initial = 0,
  operations = {
    add = {
      draw = function(random) return { amount = random(5) } end,
      step = function(total, args) return total + args.amount end,
    },
    read = { read = function(total) return total end },
  },
}

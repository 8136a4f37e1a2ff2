return {
  initial = {},
  operations = {
    put = {
      draw = function(random) return { item = random(3) } end,
      step = function(bag, args)
        table.insert(bag, args.item)
        table.sort(bag)
        return bag, #bag
      end,
    },
    take = {
      step = function(bag)
        if #bag == 0 then return bag, nil end
        local places = {}
        for place in ipairs(bag) do places[place] = place end
        local item = table.remove(bag, choose(places))
        return bag, item
      end,
    },
    list = { read = function(bag) return bag end },
  },
}

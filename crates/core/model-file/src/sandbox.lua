-- Builds the read-only globals that a model's file sees.
--
-- The list names what is allowed. It leaves out I/O, clocks and random numbers; `pcall`, which could catch the end of the
-- instruction limit; metatables, whose finalizers run outside that limit; and patterns, `string.rep` and `table.move`,
-- which can loop in C, where instructions are not counted.
local pick, last_place, null = ...

local function read_only(fields, prefix)
  local function missing(_, name)
    error(("`%s%s` is not defined, or is not available to a model"):format(prefix, name), 2)
  end
  local function assigned(_, name)
    error(("`%s%s` is a global, which a model can't set; declare it `local`, or keep it in the state"):format(prefix, name), 2)
  end
  return setmetatable({}, { __index = setmetatable(fields, { __index = missing }), __newindex = assigned })
end

-- It changes the library itself, because strings have the `string` library as their methods.
local function restricted(library, prefix, names)
  local allowed = {}
  for _, name in ipairs(names) do allowed[name] = true end
  for name in pairs(library) do
    if not allowed[name] then library[name] = nil end
  end
  return read_only(library, prefix)
end

-- Only these print the same in every run. A table or a function prints its address.
local function require_printable(...)
  for place = 1, select("#", ...) do
    local kind = type((select(place, ...)))
    if kind == "table" or kind == "function" then error("a model can't turn a " .. kind .. " into a string", 3) end
  end
end

local plain_format, find, plain_sort = string.format, string.find, table.sort

local function printable_tostring(value)
  require_printable(value)
  return tostring(value)
end

function string.format(pattern, ...)
  require_printable(...)
  if find(pattern, "%%%-?%d*p") then error("a model can't use the format `%p`", 2) end
  return plain_format(pattern, ...)
end

-- A merge sort. Lua's own picks its pivots by the clock, which changes the order of items that compare equal.
function table.sort(list, is_less)
  is_less = is_less or function(a, b) return a < b end
  local count, width, merged = #list, 1, {}
  while width < count do
    for first = 1, count, 2 * width do
      local left, right, middle = first, first + width, first + width
      local last = first + 2 * width - 1 < count and first + 2 * width - 1 or count
      for place = first, last do
        if right <= last and (left >= middle or is_less(list[right], list[left])) then
          merged[place], right = list[right], right + 1
        else
          merged[place], left = list[left], left + 1
        end
      end
    end
    for place = 1, count do list[place] = merged[place] end
    width = 2 * width
  end
end

local function precedes(a, b)
  if type(a) ~= type(b) then return type(a) < type(b) end
  if type(a) == "boolean" then return b and not a end
  return a < b
end

-- Lua's own order depends on a random seed.
local function sorted_pairs(t)
  if type(t) ~= "table" then error("`pairs` needs a table, and got " .. type(t), 2) end
  local keys, count = {}, 0
  for key in pairs(t) do
    count = count + 1
    keys[count] = key
  end
  plain_sort(keys, precedes)
  local at = 0
  return function()
    repeat at = at + 1 until at > count or t[keys[at]] ~= nil
    if at <= count then return keys[at], t[keys[at]] end
  end
end

-- Follows the last option of a list that is written out in a call of `choose`: see `option_lists.rs`.
local end_mark = {}

-- An option may be `nil`, and `#` may stop at any of those.
local function choose(options)
  local count = type(options) == "table" and last_place(options) or 0
  if count > 0 and options[count] == end_mark then count = count - 1 end
  if count == 0 then error("`choose` needs a list that is not empty", 2) end
  return options[pick(count)]
end

local pack, unpack = table.pack, table.unpack

local function last_options(callee, ...)
  if callee ~= choose then return ... end
  local options = pack(...)
  options[options.n + 1] = end_mark
  return unpack(options, 1, options.n + 1)
end

return read_only({
  assert = assert, error = error, ipairs = ipairs, select = select, tonumber = tonumber, type = type,
  pairs = sorted_pairs, tostring = printable_tostring, choose = choose, _last_options = last_options, null = null,
  math = restricted(math, "math.", { "abs", "ceil", "floor", "huge", "max", "maxinteger", "min", "mininteger", "tointeger" }),
  string = restricted(string, "string.", { "byte", "char", "format", "len", "lower", "reverse", "sub", "upper" }),
  table = restricted(table, "table.", { "concat", "insert", "remove", "sort", "unpack" }),
}, "")
